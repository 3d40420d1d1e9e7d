package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/shoal-fs/shoal/internal/base/bytesize"
)

// size is a flag that counts bytes.
type size int64

func (s *size) Type() string   { return "size" }
func (s *size) String() string { return formatSize(int64(*s)) }

func (s *size) Set(text string) error {
	bytes, err := bytesize.ParseCapacity(text)
	if err != nil {
		return err
	}
	*s = size(bytes)
	return nil
}

func formatSize(bytes int64) string {
	return strings.NewReplacer(".0 ", "", " ", "").Replace(humanize.IBytes(uint64(bytes)))
}

// period is a flag for a duration that may be days long.
type period time.Duration

func (p *period) Type() string { return "duration" }
func (p *period) String() string {
	if *p == 0 {
		return "0"
	}
	return model.Duration(*p).String()
}

func (p *period) Set(text string) error {
	length, err := time.ParseDuration(text)
	if inDays, daysErr := model.ParseDuration(text); daysErr == nil {
		length = time.Duration(inDays)
	} else if err != nil {
		return errors.New("write a duration such as 90m, 24h or 30d")
	}
	*p = period(length)
	return nil
}

// latency is a flag that sets a range of durations.
type latency struct{ least, most *time.Duration }

func (l latency) Type() string   { return "range" }
func (l latency) String() string { return l.least.String() + "-" + l.most.String() }

func (l latency) Set(text string) error {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	least, leastErr := time.ParseDuration(from)
	most, mostErr := time.ParseDuration(to)
	if leastErr != nil || mostErr != nil || most < least {
		return errors.New("write one time or a rising range, such as 0, 20ms or 50ms-200ms")
	}
	*l.least, *l.most = least, most
	return nil
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
