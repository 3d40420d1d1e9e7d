package restore

import (
	"fmt"
	"slices"
	"strings"
)

// flawsNamed is how many objects an error names.
const flawsNamed = 20

// Flaw is an object that the tree needs, and that the source does not have whole.
type Flaw struct {
	Key  string
	What string // follows the key in a sentence
	// Metadata is set for a run. A tree can do without a pack, but not without those.
	Metadata bool
}

func (f Flaw) String() string { return f.Key + " " + f.What }

// Flaws are in order of their keys.
type Flaws []Flaw

// String names the first few, each on a line of its own.
func (flaws Flaws) String() string {
	var text strings.Builder
	for _, flaw := range flaws[:min(len(flaws), flawsNamed)] {
		fmt.Fprintf(&text, "  %v\n", flaw)
	}
	if len(flaws) > flawsNamed {
		fmt.Fprintf(&text, "  and %d more\n", len(flaws)-flawsNamed)
	}
	return text.String()
}

func (flaws Flaws) inMetadata() bool {
	return slices.ContainsFunc(flaws, func(f Flaw) bool { return f.Metadata })
}

// DamagedError means that no tree was made, because the source is half copied or damaged.
type DamagedError struct{ Flaws }

func (e DamagedError) Error() string {
	cure := "Finish the copy, or put these objects back from another one, and repeat the command"
	if !e.inMetadata() {
		cure += ". To restore all else, add --accept-loss: the files that need them then give I/O errors"
	}
	return fmt.Sprintf("the source is half copied or damaged, so no file system was made:\n%v%s", e.Flaws, cure)
}
