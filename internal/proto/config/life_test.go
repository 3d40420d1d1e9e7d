package config

import "testing"

// An earlier release has run on after the backup. Its seals name no life, and lie in the epochs that are skipped.
func TestALifeAfterARestoreDisownsWhatAnEarlierReleaseStoredSince(t *testing.T) {
	c := &Config{CacheID: 1, Epoch: 10, Run: Stopped}
	if c.BeginLife(2, 30); c.Disowns(0, 9) || !c.Disowns(0, 20) {
		t.Errorf("seals without a life count before epoch %d", c.LivesSince)
	}
}
