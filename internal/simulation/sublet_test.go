package simulation_test

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/lease"
)

func TestASubletterMustPassRevocationsOn(t *testing.T) {
	defer lease.RuleSubletFirst.Omit()()
	if _, err := simulate(t, 2, t.TempDir()); err == nil || !strings.Contains(err.Error(), "not linearizable") {
		t.Errorf("the outcome is %v", err)
	}
}
