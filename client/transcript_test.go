package client_test

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var (
	transcriptDirectory = flag.String("transcripts", "testdata/transcripts", "directory of the transcripts")
	rewritesTranscripts = flag.Bool("rewrite-transcripts", false, "replace the expected effects with the observed ones")
)

// transcriptPlayer plays the server and the application of one transcript.
type transcriptPlayer interface {
	runStep(name string, arguments []string)
	// takeEffects returns what the SDK has done since the last call.
	takeEffects() []string
}

// web/test/unit/sdk-transcripts.test.ts replays the same files. testdata/transcripts/README.md defines their format.
func TestTranscripts(t *testing.T) {
	paths := requireValue(filepath.Glob(filepath.Join(*transcriptDirectory, "*.txt")))
	if len(paths) == 0 {
		t.Fatalf("%s has no transcripts", *transcriptDirectory)
	}
	for _, path := range paths {
		transcripts := strings.Split(strings.TrimSpace(string(requireValue(os.ReadFile(path)))), "\n\n")
		for index, transcript := range transcripts {
			lines := strings.Split(transcript, "\n")
			t.Run(filepath.Base(path)+"/"+strings.TrimPrefix(lines[0], "# "), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { playTranscript(t, lines[1:]) })
			})
			transcripts[index] = strings.Join(lines, "\n")
		}
		if *rewritesTranscripts {
			requireSuccess(os.WriteFile(path, []byte(strings.Join(transcripts, "\n\n")+"\n"), 0o600))
		}
	}
}

// playTranscript replaces each of lines with its step and the observed effects.
func playTranscript(t *testing.T, lines []string) {
	var player transcriptPlayer
	if strings.HasPrefix(lines[0], "watch") {
		player = newWatchPlayer(t)
	} else {
		player = newCallPlayer(t)
	}
	for index, expected := range lines {
		step, _, _ := strings.Cut(expected, " => ")
		words := strings.Fields(step)
		if words[0] == "wait" {
			time.Sleep(time.Duration(parseNumber(words[1])) * time.Millisecond)
		} else {
			player.runStep(words[0], words[1:])
		}
		time.Sleep(time.Millisecond) // The in-memory network delivers in a few microseconds.
		synctest.Wait()
		lines[index] = strings.TrimSuffix(step+" => "+strings.Join(player.takeEffects(), ", "), " => ")
		if lines[index] != expected && !*rewritesTranscripts {
			t.Fatalf("step %d is %q, expected %q", index+1, lines[index], expected)
		}
	}
}

func parseNumber(text string) uint32 {
	return uint32(requireValue(strconv.ParseUint(cmp.Or(text, "0"), 10, 32)))
}

func getArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return ""
}
