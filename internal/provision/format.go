package provision

import "errors"

func formatData(string) error { return errors.New("this build cannot run a node yet") }
