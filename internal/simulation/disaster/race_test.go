//go:build race

package disaster_test

func init() { raceDetector = true }
