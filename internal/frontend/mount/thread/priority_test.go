package thread

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// The test runs itself again, since the change lasts.
func TestAllThreadsBecomePromptButThoseWithAChosenNiceness(t *testing.T) {
	const inChild, chosen = "SHOAL_TEST_PROMPT", 5
	if os.Getenv(inChild) == "" {
		runtime.LockOSThread() // The child gets this thread's niceness, and the thread ends with the test.
		if unix.Setpriority(unix.PRIO_PROCESS, 0, -1) != nil || unix.Setpriority(unix.PRIO_PROCESS, 0, 0) != nil || !sharesIDs() {
			t.Skip("this needs CAP_SYS_NICE, and a /proc of its own")
		}
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	runtime.LockOSThread()
	if err := unix.Setpriority(unix.PRIO_PROCESS, 0, chosen); err != nil {
		t.Fatal(err)
	} else if err := BecomePrompt(); err != nil {
		t.Fatal(err)
	}
	tasks, err := os.ReadDir("/proc/self/task")
	if len(tasks) < 2 {
		t.Fatal("there are no other threads:", err)
	}
	for _, task := range tasks {
		id, want := int(number([]byte(task.Name()), 10)), int32(promptNice)
		if id == unix.Gettid() {
			want = chosen
		}
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Nice != want {
			t.Errorf("thread %d has the niceness %d, want %d", id, attr.Nice, want)
		}
	}
}
