//go:build !race

package wire

func orderForRaceDetector() {}
