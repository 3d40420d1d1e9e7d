package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const addsUpKey = "adds-up"

// overridden lists the commands in which a later flag replaces an earlier one. Their flags are settings, and systemd's units,
// fstab and wrappers give defaults before the operator's own. A mount also reads its first command line again at each restart.
var overridden = []string{"shoal node run", "shoal mount", "shoal cache serve", "shoal autoscale", "shoal csi", "shoal dev up"}

// addsUp says that a flag which is no list keeps all its values.
func addsUp(flag *pflag.Flag) { flag.Annotations = map[string][]string{addsUpKey: nil} }

// refuseRepeats fails if a command would drop one of a flag's values. It leaves every other mistake to cobra.
func refuseRepeats(root *cobra.Command, args []string) (refusal error) {
	cmd, args, err := root.Find(args)
	if err != nil || slices.Contains(overridden, cmd.CommandPath()) {
		return nil //nolint:nilerr // cobra meets it again
	}
	flags, given := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(cmd.Flags())
	flags.AddFlagSet(cmd.PersistentFlags())
	flags.AddFlagSet(cmd.InheritedFlags())
	_ = flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		_, adds := flag.Annotations[addsUpKey]
		if first, again := given[flag.Name]; again && first != value && !isList && !adds {
			refusal = misuse(cmd, fmt.Errorf("--%s takes one value, and was given both %q and %q", flag.Name, first, value))
		}
		given[flag.Name] = value
		return refusal
	})
	return refusal
}
