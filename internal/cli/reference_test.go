package cli

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

//go:generate go test . -run TestTheCommandsPageIsCurrent -update

var update = flag.Bool("update", false, "write the page of commands afresh")

const (
	commandsPage  = "../../docs/reference/commands.md"
	commandsIntro = "# Commands\n\n" +
		"This page is made from each command's `--help`, by `go generate ./internal/cli`. [Operate](../manual/operate.md) has the procedures.\n\n" +
		"Every command is safe to repeat. A command that fails exits with 1, and prints the cause on standard error. A long one shows its progress on a terminal.\n" +
		"Write sizes as `256MiB` or `1.5GiB`, with a unit and no comma, and times as `200ms`. [Paths](../manual/operate.md#name-the-cluster-and-a-path) start at the root, or are inside a mount.\n" +
		"A flag that takes a list may be repeated. Any other is refused if it is given two values, except in `node run`, `mount`, `cache serve`, `autoscale`, `csi` and `dev up`, where the last one counts.\n\n" +
		"| Command | What it does |\n| --- | --- |\n"
)

// visibleCommands lists parent and all the commands below it, in the order of the help.
func visibleCommands(parent *cobra.Command) []*cobra.Command {
	all := []*cobra.Command{parent}
	for _, member := range parent.Commands() {
		if !member.Hidden {
			all = append(all, visibleCommands(member)...)
		}
	}
	return all
}

func TestEveryCommandHasASummaryAndAnExample(t *testing.T) {
	for _, cmd := range visibleCommands(rootCommand()) {
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s lacks a summary or an example", cmd.CommandPath())
		}
	}
}

func TestTheCommandsPageIsCurrent(t *testing.T) {
	t.Setenv("TMPDIR", "/tmp")
	var index, sections strings.Builder
	for _, cmd := range visibleCommands(rootCommand())[1:] {
		path := cmd.CommandPath()
		// The workloads have a page of their own, and their defaults follow the machine.
		if strings.HasPrefix(path, "shoal bench ") {
			continue
		}
		if allowOther := cmd.Flag("allow-other"); allowOther != nil {
			allowOther.DefValue = "false" // The default follows the user, as the flag's text says.
		}
		fmt.Fprintf(&index, "| [`%s`](#%s) | %s |\n", path, strings.ReplaceAll(path, " ", "-"), cmd.Short)
		var help strings.Builder
		cmd.SetOut(&help)
		if err := cmd.Help(); err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(&sections, "\n## %s\n\n```\n%s```\n", path, help.String())
	}
	want := commandsIntro + index.String() + sections.String()
	if *update {
		if err := os.WriteFile(commandsPage, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(commandsPage); err != nil || string(got) != want {
		t.Errorf("%s is out of date (%v): run go generate ./internal/cli", commandsPage, err)
	}
}
