package fakes3

import (
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

const (
	gib   = 1 << 30
	month = 30 * 24 * time.Hour

	// Intelligent tiering watches each object for a fee, and prices it as the other classes once it has lain so long.
	watchFee        = 0.0025 / 1000
	infrequentAfter = month
	instantAfter    = 3 * month
)

// prices are Amazon's in us-east-1, in dollars, without the discounts for volume.
var prices = map[bucket.Class]struct{ gibMonth, put, get, gibRead float64 }{
	bucket.Standard:    {0.023, 0.005 / 1000, 0.0004 / 1000, 0},
	bucket.Intelligent: {0.023, 0.005 / 1000, 0.0004 / 1000, 0},
	bucket.Infrequent:  {0.0125, 0.01 / 1000, 0.001 / 1000, 0.01},
	bucket.Instant:     {0.004, 0.02 / 1000, 0.01 / 1000, 0.03},
}

// BillLine is what one storage class costs, in dollars.
type BillLine struct {
	Class   bucket.Class `json:"class"`
	Objects int64        `json:"objects"`
	Bytes   int64        `json:"bytes"`
	// The objects cost Month now, and ColdMonth once none has been read for 90 days.
	Month     float64 `json:"month"`
	ColdMonth float64 `json:"cold_month"`
	// These have been spent since the store started. Requests includes the bytes that were read.
	Requests     float64 `json:"requests"`
	EarlyDeletes float64 `json:"early_deletes"`
}

// spending has what has been spent in each class.
type spending struct {
	mu    sync.Mutex
	lines map[bucket.Class]BillLine
}

func (s *spending) add(class bucket.Class, requests, earlyDeletes float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	line := s.lines[class]
	line.Requests, line.EarlyDeletes = line.Requests+requests, line.EarlyDeletes+earlyDeletes
	s.lines[class] = line
}

// monthly returns what an object costs once it has not been read for so long.
func (o *object) monthly(idle time.Duration) float64 {
	class, size, fee := o.class, o.size, 0.0
	switch {
	case class == bucket.Infrequent || class == bucket.Instant:
		size = max(size, bucket.LeastClassBytes)
	case class == bucket.Intelligent && size >= bucket.LeastClassBytes:
		if fee = watchFee; idle >= instantAfter {
			class = bucket.Instant
		} else if idle >= infrequentAfter {
			class = bucket.Infrequent
		}
	}
	return fee + prices[class].gibMonth*float64(size)/gib
}

// chargeForDelete charges for the rest of an object's minimum age.
func (s *Store) chargeForDelete(key string) {
	o, err := s.disk.open(key)
	if err != nil {
		return
	}
	defer o.file.Close()
	if info, err := o.file.Stat(); err == nil {
		left := max(0, o.class.MinimumAge()-time.Since(info.ModTime()))
		s.spent.add(o.class, 0, o.monthly(0)*left.Hours()/month.Hours())
	}
}

// Bill returns a line for each class. It opens every object.
func (s *Store) Bill() (bill []BillLine, _ error) {
	lines := map[bucket.Class]*BillLine{}
	bill = make([]BillLine, len(bucket.Classes))
	s.spent.mu.Lock()
	for i, class := range bucket.Classes {
		bill[i], lines[class] = s.spent.lines[class], &bill[i]
		bill[i].Class = class
	}
	s.spent.mu.Unlock()
	for _, e := range s.disk.index.Items() {
		o, err := s.disk.open(e.key)
		if errors.Is(err, errNoSuchKey) {
			continue
		} else if err != nil {
			return nil, err
		}
		o.file.Close()
		line := lines[o.class]
		line.Objects, line.Bytes = line.Objects+1, line.Bytes+o.size
		line.Month, line.ColdMonth = line.Month+o.monthly(0), line.ColdMonth+o.monthly(instantAfter)
	}
	return bill, nil
}
