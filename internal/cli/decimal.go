package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerType = regexp.MustCompile(`^u?int\d*$`)
	leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]`)
)

// decimal is an integer flag that refuses what pflag would read as octal, such as --max 060.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	if leadingZero.MatchString(text) {
		return errors.New("write the number without leading zeros")
	}
	return d.Value.Set(text)
}

// refuseOctal makes every integer flag of a command and its subcommands a decimal.
func refuseOctal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, member := range cmd.Commands() {
		refuseOctal(member)
	}
}
