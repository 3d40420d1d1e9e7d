package config

import (
	"math"
	"time"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Pauses

const (
	// Classes of pause are a quarter of an octave wide, from 0.3 ms to 15 s. One of them ends at exactly the goal.
	pauseClasses     = 64
	classesPerOctave = 4
	pauseGoal        = 50 * time.Millisecond
	pauseGoalClass   = 30
)

// Pauses counts handoffs by how long they held their shard's changes back.
type Pauses struct {
	Classes [pauseClasses]uint32 `json:"classes"`
	Worst   time.Duration        `json:"worst_ns"`
}

func pauseClassEnd(class int) time.Duration {
	if class == pauseClasses-1 {
		return math.MaxInt64
	}
	return time.Duration(float64(pauseGoal) * math.Exp2(float64(class-pauseGoalClass)/classesPerOctave))
}

// Add counts one pause.
func (p *Pauses) Add(pause time.Duration) {
	class := 0
	for pause > pauseClassEnd(class) {
		class++
	}
	p.Classes[class]++
	p.Worst = max(p.Worst, pause)
}

// Count returns the number of pauses.
func (p Pauses) Count() (count int) {
	for _, n := range p.Classes {
		count += int(n)
	}
	return count
}

// Percentile is by nearest rank. It is never too low, and at most a fifth too high.
func (p Pauses) Percentile(percent int) time.Duration {
	rank := (p.Count()*percent + 99) / 100
	for class, n := range p.Classes {
		if rank -= int(n); rank <= 0 && n > 0 {
			return min(pauseClassEnd(class), p.Worst)
		}
	}
	return 0
}

// Latest merges two readings of the same pauses.
func (p Pauses) Latest(o Pauses) Pauses {
	return p.combine(o, func(a, b uint32) uint32 { return max(a, b) })
}

// Since returns the pauses that an earlier reading lacks.
func (p Pauses) Since(earlier Pauses) Pauses {
	p = p.combine(earlier, func(a, b uint32) uint32 { return a - min(a, b) })
	p.Worst = p.Percentile(100)
	return p
}

func (p Pauses) plus(o Pauses) Pauses { return p.combine(o, func(a, b uint32) uint32 { return a + b }) }

func (p Pauses) combine(o Pauses, counts func(a, b uint32) uint32) Pauses {
	for class, n := range o.Classes {
		p.Classes[class] = counts(p.Classes[class], n)
	}
	p.Worst = max(p.Worst, o.Worst)
	return p
}
