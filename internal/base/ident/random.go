package ident

import (
	"math/rand/v2"
	"sync"
)

// NewRandom returns a generator that is safe for concurrent use and differs in every process.
func NewRandom() *rand.Rand { return rand.New(systemSource{}) }

// SeededRandom returns a generator that is safe for concurrent use and repeats for a seed.
func SeededRandom(seed uint64) *rand.Rand {
	return rand.New(&lockedSource{source: rand.NewPCG(seed, seed)})
}

// Mint draws an identifier that is never zero.
func Mint[ID ~uint64](random *rand.Rand) ID { return ID(random.Uint64() | 1) }

type systemSource struct{}

func (systemSource) Uint64() uint64 { return rand.Uint64() }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
