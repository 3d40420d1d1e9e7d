package fakes3

import (
	"errors"
	"fmt"
	"time"
)

// Settings say how the store behaves. They can be changed while it runs. The zero Settings are a perfect store.
type Settings struct {
	// Each request is delayed by a time drawn evenly from this range.
	MinLatency time.Duration `json:"min_latency_ns"`
	MaxLatency time.Duration `json:"max_latency_ns"`

	// Requests a second for each prefix, past which the answer is 503 SlowDown. Zero is no limit. A prefix is a key
	// up to its last slash. Each deleted key counts as a PUT, and each listing as a GET.
	PutLimit int `json:"put_limit"`
	GetLimit int `json:"get_limit"`
	// SharedLimit makes all prefixes share one limit, as they do until S3 has partitioned a bucket. It gains no speed, but lets a small load reach
	// the limit. It is off because S3's documented limit is for each prefix. Turn it on to test throttling. See journal/bucket-stand-in.md.
	SharedLimit bool `json:"shared_limit"`

	// Chances, from 0 to 1.
	LoseReply   float64 `json:"lose_reply"`   // a request takes effect, and its connection is closed without an answer
	CutBody     float64 `json:"cut_body"`     // the body of a GET ends early
	CorruptBody float64 `json:"corrupt_body"` // a bit flips in the body of a GET, or of a PUT before it is verified
	FailDelete  float64 `json:"fail_delete"`  // each key of a batch delete is kept, and reported so
}

// DefaultSettings are like Amazon S3 on a slow day.
func DefaultSettings() Settings {
	return Settings{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond, PutLimit: 3500, GetLimit: 5500}
}

// Validate says what is wrong with the settings, if anything.
func (s Settings) Validate() error {
	if s.MinLatency < 0 || s.MaxLatency < s.MinLatency {
		return fmt.Errorf("the latency %v-%v is no range: give the smaller time first", s.MinLatency, s.MaxLatency)
	}
	if s.PutLimit < 0 || s.GetLimit < 0 {
		return errors.New("a request limit cannot be negative: use 0 for no limit")
	}
	for _, chance := range []float64{s.LoseReply, s.CutBody, s.CorruptBody, s.FailDelete} {
		if !(chance >= 0 && chance <= 1) {
			return fmt.Errorf("the chance %v is not between 0 and 1", chance)
		}
	}
	return nil
}

// Counters count what the store has done since it started. A throttled request counts only as throttled.
type Counters struct {
	Puts      uint64 `json:"puts"`
	Gets      uint64 `json:"gets"`
	Lists     uint64 `json:"lists"`
	Deletes   uint64 `json:"deletes"` // keys
	Throttled uint64 `json:"throttled"`
	PutBytes  uint64 `json:"put_bytes"`
	GetBytes  uint64 `json:"get_bytes"`
}
