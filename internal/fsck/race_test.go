//go:build race

package fsck_test

func init() { raceDetector = true }
