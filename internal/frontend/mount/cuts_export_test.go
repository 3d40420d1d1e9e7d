package mount

import (
	"fmt"
	"os"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
)

// StepGate returns the gate that holds up the first to come to a step, on a mount without RuleNoGates.
func StepGate(mountDir string, step backing.Step) string {
	return GatePath(mountDir, "step", fmt.Sprint(step))
}

func init() {
	backing.AtStep = func(step backing.Step) {
		if RuleNoGates.Kept() {
			return
		}
		gate := StepGate(os.Args[1], step)
		for first := isShut(gate) && os.Mkdir(gate+".reached", 0o755) == nil; first && isShut(gate) && isShut(gate+".reached"); {
			time.Sleep(time.Millisecond)
		}
	}
}
