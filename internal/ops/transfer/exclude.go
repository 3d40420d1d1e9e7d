package transfer

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/ops/walk"
)

// CheckPatterns refuses what Options.Exclude cannot take.
func CheckPatterns(patterns []string) error {
	_, err := newExclusions(patterns)
	return err
}

// newExclusions matches the names that a job neither copies nor deletes.
func newExclusions(patterns []string) (walk.Patterns, error) {
	all, err := walk.NewPatterns(patterns)
	if err != nil {
		return nil, fmt.Errorf("--exclude %w", err)
	}
	return all, nil
}
