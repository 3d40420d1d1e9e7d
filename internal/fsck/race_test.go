//go:build race

package fsck_test

func init() { simcluster.RaceDetector = true }
