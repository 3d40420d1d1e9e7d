package mount

import (
	"os"
	"time"
)

// AtLastPiece is the gate, with the name "file", after the reply to the last piece of a call that was made whole.
const AtLastPiece = "last-piece"

func init() {
	afterLastPiece = func() {
		for !RuleNoGates.Kept() && isShut(GatePath(os.Args[1], AtLastPiece, "file")) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
