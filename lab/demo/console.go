package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"syscall"
)

// openConsole serves the console until the story ends.
func (s *stage) openConsole(ctx context.Context) error {
	cmd := s.Lab.Tidemark(ctx, "--as", "viewer", "console", "--listen", "127.0.0.1:0", "--json")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	s.closeConsole = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	var console struct{ URL string }
	if err := json.NewDecoder(out).Decode(&console); err != nil {
		return fmt.Errorf("the console did not start: %w", err)
	}
	s.say("\nWatch the rest in the console, at %s", console.URL)
	return nil
}
