#!/usr/bin/env bash
# The whole client protocol with curl alone, for a model with two parameters.
#
# Start a new cluster, then pass it the URL of any node:
#   acfl cluster up
#   examples/protocol.sh http://127.0.0.1:7400
set -euo pipefail

url=${1:?usage: protocol.sh NODE_URL}
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$directory"

# Usage: send_request OUTPUT_FILE CURL_ARGUMENT...
# 429, 503 and timeouts mean "resend unchanged", which is what --retry does.
send_request() {
  local output_file=$1
  shift
  if ! curl --silent --show-error --fail-with-body --max-time 30 --retry 5 --retry-connrefused \
    --dump-header headers --output "$output_file" "$@"; then
    # The body of a refusal names its cause.
    [[ ! -f $output_file ]] || cat "$output_file" >&2
    return 1
  fi
}

get_header() {
  grep -i "^$1:" headers | tail -n 1 | cut -d ' ' -f 2 | tr -d '\r'
}

# A safetensors file is a little-endian 64-bit header length (here 256), a JSON header and the data.
encode_safetensors() {
  printf '\x00\x01\x00\x00\x00\x00\x00\x00%-256s%b' "$1" "$2"
}

# The two float32 parameters are the last 8 bytes of a model.
print_weight() {
  tail -c 8 model | od -An -t f4 | xargs
}

# Little-endian float32 values.
zero='\x00\x00\x00\x00' one='\x00\x00\x80\x3f' two='\x00\x00\x00\x40'
weight='"weight":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}'

echo '1. The operator creates the task from an initial model.'
# audit=true is only for step 6. Omit it in production: it lets an admin compute single updates.
encode_safetensors '{"__metadata__":{"acfl":"{\"signature_size\":2}"},'"$weight}" "$zero$zero" >task
send_request reply --request PUT --data-binary @task "$url/v1/task?audit=true"

echo '2. The client reads the task and the reference model.'
send_request reply "$url/v1/task"
task_id=$(grep -o '"task_id": *"[^"]*"' reply | cut -d '"' -f 4)
send_request reference "$url/v1/task/reference"
echo "task $task_id"

echo '3. It checks in with its signature, and receives a model and a ticket.'
# A real client computes its mean gradient at the reference model. Then, for each element,
# signature[__bucket__.weight] += __weight__.weight * gradient. This one uses a constant.
signature=$one$zero
encode_safetensors '{"__signature__":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}}' \
  "$signature" >check-in
send_request model --header "Acfl-Task: $task_id" --data-binary @check-in \
  "$url/v1/clients/alice/checkins"
ticket=$(get_header Acfl-Ticket)
sequence=$(($(get_header Acfl-Last-Sequence) + 1))
echo "group $(get_header Acfl-Group), weight $(print_weight)"

echo '4. It uploads trained minus served, here (1, 2), and receives a receipt.'
encode_safetensors "{$weight"',"__signature__":{"dtype":"F32","shape":[2],"data_offsets":[8,16]}}' \
  "$one$two$signature" >update
upload_update() {
  send_request receipt --request PUT --header "Acfl-Ticket: $ticket" --header 'Acfl-Example-Count: 10' \
    --data-binary @update "$url/v1/clients/alice/updates/$sequence"
  echo "$(<receipt)"
}
upload_update

echo '5. A resend returns the same receipt, marked as a duplicate, and is not applied again.'
upload_update

echo "6. The operator sees the update in the group's working model."
group=$(grep -o '"group": *[0-9]*' receipt | tr -dc 0-9)
send_request reply --data '{}' "$url/v1/flush"
send_request model --location "$url/v1/groups/$group/working-model"
echo "weight $(print_weight)"
