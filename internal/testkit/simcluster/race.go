//go:build race

package simcluster

func init() { RaceDetector = true }
