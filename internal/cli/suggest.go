package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
)

// harmless has the last words of the commands that remove, replace and stop nothing. Only these and groups are ever suggested,
// since a suggestion is followed with the arguments that were meant for another command.
var harmless = []string{"status", "top", "version", "list", "diff", "search", "du", "find", "fsck", "warm", "flush", "mount", "clone", "create", "issue", "bill", "up", "run"}

func unknownCommand(parent *cobra.Command, name string) error {
	parent.SuggestionsMinimumDistance = min(2, len(name)/2)
	alike := slices.DeleteFunc(parent.SuggestionsFor(name), func(word string) bool {
		member, _, _ := parent.Find([]string{word}) // It has just been listed.
		return !member.HasSubCommands() && !slices.Contains(harmless, word)
	})
	if len(alike) == 0 {
		return misuse(parent, fmt.Errorf("unknown command %q", name))
	}
	misfit := func(command string) int { return max(len(command)-len(name), len(name)-len(command)) }
	likeliest := slices.MinFunc(alike, func(a, b string) int { return misfit(a) - misfit(b) })
	return fmt.Errorf("unknown command %q: perhaps you meant `%s %s`", name, parent.CommandPath(), likeliest)
}
