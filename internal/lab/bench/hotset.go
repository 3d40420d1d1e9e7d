package bench

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
)

func hotSetCommand() *cobra.Command {
	command, f := microCommand("hot-set", "Write large files on several machines, or read them all on each")
	command.Example = `  shoal bench hot-set --dir D --tree hot --seed 7 --bytes 2GB --share 0/4 --write
  shoal bench hot-set --dir D --tree hot --seed 7 --bytes 2GB --share 0/4 --duration 1m`
	flags := command.Flags()
	flags.Lookup("files").Hidden, flags.Lookup("keep").Hidden = true, true
	flags.Lookup("bytes").Usage = "the size of each share"
	write := flags.Bool("write", false, "write this share, and read nothing")
	shareText := flags.String("share", "0/1", "this machine's share `I/N`, counting from 0")
	command.PreRunE = func(*cobra.Command, []string) error {
		share, shares, err := parseShare(*shareText)
		if err != nil {
			return err
		} else if f.options.Tree == "" || f.options.Seed == 0 {
			return errors.New("hot-set needs a --tree and a --seed above 0, by which the readers find the writers' files")
		}
		set := micro.HotSet{Shares: shares}
		f.workloads, f.keep, f.existing = []micro.Workload{set.Read()}, true, !*write
		if *write {
			f.workloads[0], f.options.Tree = set.Write(), set.ShareTree(f.options.Tree, share)
		}
		return nil
	}
	return command
}
