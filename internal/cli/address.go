package cli

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// scheme takes a store's address with one slash too, as a script that cleans its paths leaves it. shoal:/shot is a path.
var scheme = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*://|(?i:s3a?|gs|https?):/)`)

// mayBeAddresses has the words by which the help calls the value of a flag that is no path, and may begin like an address.
var mayBeAddresses = []string{"URL", "ID", "name", "command"}

// refuseAddresses runs before every command. To Linux, s3://vendor is a folder "vendor" in a folder "s3:", so a command would
// succeed in the wrong place. Every argument and flag counts as a path unless its help says otherwise.
func refuseAddresses(cmd *cobra.Command, args []string) error {
	if cmd.HasSubCommands() || cmd.DisableFlagParsing { // These get a mistyped command, or a line to complete.
		return nil
	}
	values := slices.Clone(args)
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if word, _ := pflag.UnquoteUsage(flag); slices.Contains(mayBeAddresses, word) {
			return
		} else if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = append(values, list.GetSlice()...)
		} else {
			values = append(values, flag.Value.String())
		}
	})
	if i := slices.IndexFunc(values, scheme.MatchString); i >= 0 {
		return misuse(cmd, fmt.Errorf("%q is a URL, and the command takes none there, so nothing was done. "+
			"Give a path without %s, or begin with ./ if a folder has that name", values[i], scheme.FindString(values[i])))
	}
	return nil
}
