package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// pathCommands has a script for each place at which a command takes a path. It gives the command "$P", and succeeds only if that
// was taken for the folder $SHOT/tex. The root has a decoy of that name.
var pathCommands = []struct{ name, script string }{
	{"warm", `shoal warm "$P" | grep 'in 1 files'`},
	{"fsck", `shoal fsck --skip-data "$P/own"`},
	{"audit search", `shoal audit search --path "$P" | grep "$SHOT/tex/gone"`},
	{"du", `shoal du "$P" | grep " 1  *$P$" && shoal du "$P/own"`},
	{"find", `shoal find "$P" | grep -Fx "${P%/}/own"`},
	{"watch", `$W/shoal watch "$P" --existing --dir $W/d > $W/watched$N & until grep -qs ^create $W/watched$N || ! kill -0 $!; do sleep 0.05; done; kill $!; wait $! && grep -Fx "create ${P%/}/own" $W/watched$N`},
	{"export", `shoal export "$P" $W/out$N && test -e $W/out$N/own`},
	{"import", `shoal import $W/in "$P" && rm $M$SHOT/tex/imported`},
	{"clone", `shoal clone "$P" /copy$N && test -e $M/copy$N/own`},
	{"clone", `shoal clone /tex/decoy "$P/cloned" && rm $M$SHOT/tex/cloned`},
	{"project create", `shoal project create "$P" | grep "^$SHOT/tex is"`},
	{"project quota", `shoal project quota "$P" --files 99 | grep "^$SHOT/tex "`},
	{"credential issue", `shoal credential issue $W/$N.pem --name n$N --project "$P" | grep "project $SHOT/tex"`},
	{"immutable", `shoal immutable "$P" && ! touch $M$SHOT/tex/new`},
	{"rm", `shoal rm "${P%/.}" && ! test -e $M$SHOT/tex`},
}

// pathSpellings has scripts that set P. Unless there is a refusal, which every command must then give, P means $SHOT/tex.
var pathSpellings = []struct{ script, refusal string }{
	{script: `P=$SHOT/tex/`},
	{script: `P=shoal:$SHOT/./tex/../tex`},
	{script: `P=$M$SHOT//tex/.`},
	{script: `ln -s $M$SHOT link$N; cd link$N; P=./tex`},
	{script: `ln -s $M$SHOT/tex link$N; P=$W/link$N/../tex`},
	{script: `mkdir bound; mount --bind $M$SHOT bound; P=$W/bound/tex`},
	{script: `SHOT=$W/own; mkdir -p own/tex d/mnt/0$SHOT/tex; (cd d/mnt/0$SHOT/tex; touch own gone; rm gone); P=$SHOT/tex; shoal project create $P
		shoal credential issue own.pem --name own --project $P; shoal mount $P --detach --credential own.pem`},
	{`cd $M$SHOT; P=tex`, `If you mean the path from the root, write "shoal:/tex`},
	{`mkdir -p twin $M$W/twin/tex; mount --bind $M$SHOT twin; P=$W/twin/tex`, "the root may have"},
	{`cd vendor; P=./tex`, "is not the one that this credential finds"},
	{`P=$W/vendor/tex`, "is not the one that this credential finds"},
	{`P=$W/e/mnt/0/tex`, "of another cluster"},
	{`mount -t tmpfs none $M/covered; P=$M/covered`, "which is outside it"},
	{`ln -s $W/in $M$SHOT/out; P=$M$SHOT/out/tex`, "which is outside it"},
	{`cd in; P=./tex`, "in no mount"},
	{`ln -s .$SHOT/tex $M/latest; P=/latest/../tex`, `without ".."`},
}

const pathsStage = `
command shoal dev up --detach --nodes 3 --shards 4 --mounts 1 --latency 1ms-2ms --journal-size 64MiB --cache-disk 64MiB --dir d
command shoal dev up --detach --nodes 3 --shards 1 --mounts 1 --latency 1ms-2ms --journal-size 64MiB --cache-disk 64MiB --dir e
mkdir -p in vendor $M/tex $M/covered $M/reef/tex e/mnt/0/tex
touch in/imported $M/tex/decoy $M/tex/second
shoal audit enable
shoal project create /reef
shoal credential issue vendor.pem --name vendor --project /reef
shoal mount vendor --detach --credential vendor.pem
`

// runShell runs a script in a folder. There `shoal` is the command for the cluster in d, and $M is that one's first mount.
func runShell(t *testing.T, dir, script string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 4*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", `set -e -o pipefail; shoal() { command shoal "$@" --dir $W/d; }`+"\n"+script)
	shell.Dir, shell.WaitDelay = dir, time.Second
	shell.Env = append(os.Environ(), "W="+dir, "M="+dir+"/d/mnt/0", "PATH="+dir+":"+os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0")
	out, err := shell.CombinedOutput()
	if err != nil {
		t.Errorf("%s\ngives %v:\n%s", script, err, out)
	}
	return string(out)
}

// shellFolder returns a folder for runShell.
func shellFolder(t *testing.T) string {
	devtest.NeedFUSE(t)
	dir, err := os.MkdirTemp("", "shell") // A test's name is too long for the path of a socket.
	if err == nil {
		err = os.Symlink(devtest.Binary(t), dir+"/shoal")
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		devtest.Halt(t, dir+"/d")
		devtest.Halt(t, dir+"/e")
		os.RemoveAll(dir)
	})
	return dir
}

func TestEveryCommandReadsAPathAlike(t *testing.T) {
	dir := shellFolder(t)
	defer runShell(t, dir, "umount -l bound own/tex twin vendor $M/covered || true")
	runShell(t, dir, pathsStage)
	for n, spelling := range pathSpellings {
		script := fmt.Sprintf("N=%d; SHOT=/shot$N; mkdir -p $M$SHOT/tex; touch $M$SHOT/tex/{own,gone}; rm $M$SHOT/tex/gone; %s\n", n, spelling.script)
		for _, c := range pathCommands {
			script += "if " + c.script + "; then echo TAKEN; fi; echo NEXT\n"
		}
		outputs := strings.Split(runShell(t, dir, script), "NEXT\n")
		for i, out := range outputs[:len(outputs)-1] {
			want, name := "TAKEN", pathCommands[i].name
			if spelling.refusal != "" {
				want = spelling.refusal
			} else if (name == "import" || name == "export") && strings.Contains(spelling.script, "$M") {
				want = fmt.Sprintf(`write "shoal:/shot%d/tex"`, n)
			}
			if !strings.Contains(out, want) {
				t.Errorf("after `%s`, %s should say %s, but says: %s", spelling.script, name, want, out)
			}
		}
	}
	runShell(t, dir, `for P in /latest /latest/ $M/latest/. $W/link3 $W/link3/; do for C in rm immutable 'project create' warm fsck; do
		test "$C $P" = "rm /latest" || { ! shoal $C $P 2>&1; } | grep 'symbolic link\|ends in a dot'
	done; done
	touch $M/tex/new; test "$(echo $(ls $M/tex))" = "decoy new second"`)
}

func TestEveryCommandThatTakesAPathIsTried(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		paths := strings.Count(cmd.Use, "PATH")
		cmd.Flags().VisitAll(func(flag *pflag.Flag) { paths += strings.Count(flag.Usage, "`path") })
		tried := slices.DeleteFunc(slices.Clone(pathCommands), func(c struct{ name, script string }) bool { return "shoal "+c.name != cmd.CommandPath() })
		if len(tried) != paths {
			t.Errorf("%s takes %d paths, and pathCommands has %d", cmd.CommandPath(), paths, len(tried))
		}
		for _, member := range cmd.Commands() {
			visit(member)
		}
	}
	visit(rootCommand())
}

// The first command is killed once its tree has left its place, long before 6,400 files are gone.
func TestARepeatedRemovalLeavesANewTreeAlone(t *testing.T) {
	runShell(t, shellFolder(t), `
command shoal dev up --detach --nodes 3 --shards 4 --mounts 1 --latency 1ms-2ms --journal-size 64MiB --cache-disk 64MiB --dir d
until [ "$status" = 137 ]; do
	mkdir -p $M/shot/0; touch $M/shot/0/{1..50}
	for i in {1..7}; do shoal clone /shot /shot/$i; done
	$W/shoal rm /shot --dir d & while test -e $M/shot; do :; done
	kill -9 $! || true; wait $! || status=$?
done
mkdir $M/shot; touch $M/shot/new
while compgen -G "$M/.shoal-job-*" >/dev/null; do sleep 0.1; done
{ ! shoal rm /shot 2>&1; } | grep 'was left alone'
test -e $M/shot/new
shoal rm /shot
test -z "$(ls -A $M)"`)
}
