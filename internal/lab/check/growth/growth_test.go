package growth_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/growth"
)

func TestLeaksFailAndLevelFiguresPass(t *testing.T) {
	const unsampled, idle = -1, 99
	idleIn := func(from, to int, value func(int) int) func(int) int {
		return func(minute int) int {
			if from <= minute && minute < to {
				return idle
			}
			return value(minute)
		}
	}
	for name, c := range map[string]struct {
		value   func(minute int) int
		failure string
	}{
		"level":           {func(int) int { return 500 }, ""},
		"filling cache":   {func(minute int) int { return min(minute*50, 500) }, ""},
		"saw":             {func(minute int) int { return minute % 4 * 200 }, ""},
		"late spike":      {func(minute int) int { return 500 + minute/57*5000 }, ""},
		"small wobble":    {func(minute int) int { return minute / 10 }, ""},
		"steady leak":     {func(minute int) int { return 500 + 5*minute }, "grew to 750"},
		"leak under saw":  {func(minute int) int { return minute%4*200 + 8*minute }, "grew"},
		"step":            {func(minute int) int { return 500 + minute/45*200 }, "grew to 700"},
		"silent process":  {func(minute int) int { return max(500-minute/52*1000, unsampled) }, "only 2 samples"},
		"never sampled":   {func(int) int { return unsampled }, "only 0 samples"},
		"idle early":      {idleIn(8, 20, func(int) int { return 500 }), ""},
		"leak, idle late": {idleIn(50, 60, func(minute int) int { return 500 + 10*minute }), "grew"},
		"idle too long":   {idleIn(40, 55, func(int) int { return 500 }), "only 5 samples at work"},
	} {
		log, figure := growth.Log{Length: time.Hour}, growth.Figure{Name: "goroutines", Slack: 10}
		log.Expect(figure, "n0")
		for minute := range 70 {
			if value := c.value(minute); value != unsampled {
				log.Add(time.Duration(minute)*time.Minute, figure, "n0", float64(value), value == idle)
			}
		}
		if err := log.Trends()[0].Err(); (err == nil) != (c.failure == "") || err != nil && !strings.Contains(err.Error(), c.failure) {
			t.Errorf("%s: the verdict is %v, and should say %q", name, err, c.failure)
		}
	}
}

func TestALeakOfAnIdleProcessFails(t *testing.T) {
	log, figure := growth.Log{Length: time.Hour}, growth.Figure{Name: "goroutines", Slack: 10}
	const idleFrom = 45 * time.Minute
	for at := time.Duration(0); at < log.Length; at += 5 * time.Second {
		log.Add(at, figure, "n0", 500+300*max(at-idleFrom, 0).Minutes(), at >= idleFrom)
	}
	if err := log.Trends()[0].Err(); err == nil || !strings.Contains(err.Error(), "grew") {
		t.Errorf("the verdict is %v", err)
	}
}
