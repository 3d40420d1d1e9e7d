// Package trial switches on experiments with the write path, by the letters in SHOAL_TRIAL.
package trial

import (
	"os"
	"strings"
)

var letters = os.Getenv("SHOAL_TRIAL")

// On reports whether an experiment runs.
func On(letter string) bool { return strings.Contains(letters, letter) }
