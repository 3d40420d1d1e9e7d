package thread

import "strings"

// Name returns the start of the name of the thread's program, or nothing. A program may give itself any.
func (id ID) Name() string {
	name, _ := id.read("comm")
	return strings.TrimSuffix(string(name), "\n")
}
