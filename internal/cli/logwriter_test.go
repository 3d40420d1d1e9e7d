package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatNobodyReadsStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector, pipe := io.Pipe()
		w := &logWriter{out: pipe}
		w.reportDropped = func(lines int) { fmt.Fprintln(w, "dropped", lines) }
		const lines = 3000
		line, began := strings.Repeat("x", 1023)+"\n", time.Now()
		for range lines {
			fmt.Fprint(w, line)
		}
		if waited := time.Since(began); waited != logTimeout {
			t.Errorf("the lines waited %v in all", waited)
		}
		kept, read := 0, bufio.NewScanner(collector)
		for read.Scan() && read.Text()+"\n" == line {
			kept++
		}
		if want := fmt.Sprint("dropped ", lines-kept); read.Text() != want || kept < logBacklog/len(line) || kept == lines {
			t.Errorf("%d lines were followed by %q", kept, read.Text())
		}
	})
}

func TestALineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		if fmt.Fprintln(&logWriter{out: &out}, "last words"); out.String() != "last words\n" {
			t.Errorf("the log has %q", out.String())
		}
	})
}
