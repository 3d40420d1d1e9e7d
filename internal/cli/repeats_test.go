package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestNoCommandDropsAFlagsValue(t *testing.T) {
	adding := []string{"shoal find --user", "shoal audit search --op"}
	root, settings := rootCommand(), 0
	for _, cmd := range visibleCommands(root) {
		if slices.Contains(overridden, cmd.CommandPath()) {
			settings++
			continue
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			name := cmd.CommandPath() + " --" + flag.Name
			twice := func(a, b string) error {
				return refuseRepeats(root, append(strings.Fields(cmd.CommandPath())[1:], "--"+flag.Name+"="+a, "path", "--"+flag.Name+"="+b))
			}
			_, isList := flag.Value.(pflag.SliceValue)
			if err := twice("1", "2"); (err == nil) != (isList || slices.Contains(adding, name)) {
				t.Errorf("%s with two values gives %v", name, err)
			}
			if err := twice("1", "1"); err != nil {
				t.Errorf("%s with one value twice gives %v", name, err)
			}
		})
	}
	if settings != len(overridden) {
		t.Errorf("only %d of %q are commands", settings, overridden)
	}
}
