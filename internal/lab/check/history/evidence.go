package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

const mostPictures = 10

// Save writes the evidence into a folder, which it makes: failures.txt, history.jsonl with every operation,
// events.jsonl with the notes and excuses, and Porcupine's picture of the first few objects that failed.
func (v *Verdict) Save(folder string) error {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	events := slices.Concat(v.history.Notes, v.history.Excuses)
	err := errors.Join(
		os.WriteFile(filepath.Join(folder, "failures.txt"), []byte(strings.Join(v.Failures, "\n")+"\n"), 0o644),
		saveLines(filepath.Join(folder, "history.jsonl"), v.history.Ops),
		saveLines(filepath.Join(folder, "events.jsonl"), events))
	for _, found := range v.violations[:min(len(v.violations), mostPictures)] {
		info := found.info
		for _, event := range events {
			info.AddAnnotations([]porcupine.Annotation{{Tag: "events", Start: event.Tick, Description: event.What}})
		}
		name := filepath.Base(found.object.Path) + ".html"
		err = errors.Join(err, porcupine.VisualizePath(found.model(), info, filepath.Join(folder, name)))
	}
	return err
}

func saveLines[T any](path string, lines []T) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffered)
	for i := 0; i < len(lines) && err == nil; i++ {
		err = encoder.Encode(lines[i])
	}
	return errors.Join(err, buffered.Flush(), file.Close())
}
