openapi: 3.1.0
info:
  title: acfl
  version: "1"
  description: |
    A replicated coordinator for asynchronous clustered federated learning. Any node answers any request.
    Tensors travel as safetensors and are matched by name. docs/api.md says what a client does on each error code.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7400
    description: The default task, on node 1 of `acfl cluster up`
  - url: http://127.0.0.1:7400/tasks/{task}
    description: A named task. The URLs in the `Acfl-` headers are relative to this base path too.
    variables:
      task: {default: default}
tags:
  - {name: clients, description: The training protocol}
  - {name: operators, description: Inspection and control}
  - {name: probes, description: For process supervisors and load balancers}

paths:
  /v1/task:
    get:
      operationId: get_task
      tags: [clients]
      summary: Get the tensor schema, the limits and the operator's client_config
      security: [client: [], viewer: [], admin: []]
      responses:
        "200": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: create_task
      tags: [operators]
      summary: Create the task
      description: |
        The body is the initial model. A tensor `__signature_scale__.NAME` scales the gradient of NAME in signatures.
        The `__metadata__` key `acfl` holds a TaskOptions object as a JSON string.
        The key `acfl_tracked_statistics` holds a JSON array of all running statistics that training updates.
        The key `acfl_shared_statistics` holds a JSON array of frozen running statistics that a new task averages instead,
        unless it is private or their initial values are out of range.
        The same task again gives 200, and a different one `task_conflict`.
      security: [admin: []]
      parameters:
        - name: from
          in: query
          description: The name of the predecessor, another task whose groups, events and settings the new one inherits
          schema: {type: string}
        - name: audit
          in: query
          description: Keep a working model for each group, from which an admin can compute single updates. It is not inherited
          schema: {type: boolean, default: false}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "201": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/task/reference:
    get:
      operationId: get_reference
      tags: [clients]
      summary: Get the frozen reference model and the signature's projection
      description: |
        Each trainable tensor NAME comes with `__bucket__.NAME` and `__weight__.NAME`. For each element of the mean
        gradient at this model, `signature[bucket] += weight * gradient`.
      security: [client: [], admin: []]
      parameters:
        - name: form
          in: query
          description: The compact form has the same values without the frozen tensors. Its buckets are U16, and other tensors I8, F16, BF16 or F32.
          schema: {type: string, enum: [compact]}
        - name: compression
          in: query
          description: |
            Requires `form=compact`. The body then has gzip files of the byte planes of the parameters and the signature scales,
            and the seed from which the client derives the buckets and signs. docs/encodings.md defines it.
          schema: {type: string, enum: [planes]}
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Range"}
        "304": {$ref: "#/components/responses/NotModified"}
        "416": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/task/frozen:
    get:
      operationId: get_frozen_tensors
      tags: [clients]
      summary: Get the frozen tensors, each in the dtype that the task was created with
      security: [client: [], admin: []]
      parameters:
        - {name: external, in: query, description: "Required if the task has an external tensor, which the client must verify", schema: {type: string, enum: [omit]}}
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Range"}
        "304": {$ref: "#/components/responses/NotModified"}
        "416": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/task/graph:
    get:
      operationId: get_graph
      tags: [clients]
      summary: Get the gradient graph, an ONNX file
      security: [client: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Range"}
        "304": {$ref: "#/components/responses/NotModified"}
        "416": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/models/{name}:
    get:
      operationId: get_model
      tags: [clients]
      summary: Get the trainable tensors of a released model
      description: The URL comes from Acfl-Model-Url, or the name from the `base` in the metadata of a packed model.
      security: [client: [], admin: []]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: base, in: query, description: The name of a packed model that the client holds, schema: {type: string}}
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Range"}
        "304": {$ref: "#/components/responses/NotModified"}
        "307":
          description: The node does not provide the difference from this base
          headers:
            Location: {description: The same model without a base, schema: {type: string}}
        "416": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/checkins:
    post:
      operationId: check_in
      tags: [clients]
      summary: Get a group, the offer of a model, and a ticket
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
        - {name: Acfl-Task, in: header, required: true, description: The task_id, schema: {type: string}}
        - {name: Acfl-Have, in: header, description: "The ETag of the model that the client holds, with its quotes", schema: {type: string}}
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/Frozen"
        - {name: Acfl-Locale, in: header, description: "A percent-encoded locale, such as de-CH or de_CH.UTF-8, which selects the model if the body is empty. Other text is ignored", schema: {type: string}}
        - {name: Acfl-Evaluate, in: header, description: "The client follows Acfl-Evaluation-Ticket, Acfl-Evaluation-Urls and Acfl-Training-Url", schema: {type: string, enum: ["1"]}}
        - {name: Acfl-Decide, in: header, description: "The client applies the device rule, and follows Acfl-Training-Url", schema: {type: string, enum: ["1"]}}
        - {name: Acfl-Incumbent, in: header, description: "The entry that the deployed model is, or was trained from", schema: {type: string, maxLength: 64}}
        - {name: Acfl-Received, in: header, description: The last such header of a reply, schema: {type: string, maxLength: 1024}}
        - $ref: "#/components/parameters/Attributes"
        - {name: Acfl-Ask, in: header, description: "Without a body: the reply is a 204 with Acfl-Group and the invitation or deferral, and names no model or version", schema: {type: string, enum: ["1"]}}
        - {name: Acfl-Invitation, in: header, description: "With a signature: that header of the round's first check-in", schema: {type: string, maxLength: 128}}
        - {name: Prefer, in: header, description: Omits a body that has an Acfl-Model-Url, schema: {type: string, enum: [return=minimal]}}
      requestBody:
        description: The tensor `__signature__`. An empty body gets the model of the last group or the locale, no ticket, and an invitation or a deferral.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The model
          headers: &checkInHeaders
            Acfl-Group: {$ref: "#/components/headers/Group"}
            Acfl-Version: {$ref: "#/components/headers/Version"}
            ETag: {$ref: "#/components/headers/ETag"}
            Acfl-Model-Url: {$ref: "#/components/headers/ModelURL"}
            Acfl-Ticket: {description: Opaque; valid on every node for limits.ticket_lifetime_s, schema: {type: string}}
            Acfl-Evaluation-Ticket: {description: Opaque; asks the client for an EvaluationReport, schema: {type: string}}
            Acfl-Evaluation-Urls: {description: "The paths of up to 5 models to evaluate, separated by spaces", schema: {type: string}}
            Acfl-Training-Url: {description: "The path of the model to train from, if that is not the offer", schema: {type: string}}
            Acfl-Model-Group: {description: "Present if the offer is neither the head nor an earlier entry of Acfl-Group: the group that published it, or 0 for the initial model", schema: {type: integer}}
            Acfl-Entry: {description: "Opaque; the entry of the offer, or 0 for the initial model", schema: {type: string, maxLength: 64}}
            Acfl-Head-Url: {description: "With Acfl-Decide: the path of the head of Acfl-Group, if that is not the offer", schema: {type: string}}
            Acfl-Head-Entry: {description: "The entry under which to store that head or a fine-tuned model, if it is not Acfl-Entry", schema: {type: string, maxLength: 64}}
            Acfl-Withdrawn: {description: A rollback or a restore over the live task has withdrawn Acfl-Incumbent, schema: {type: string, enum: ["1"]}}
            Acfl-Received: {description: "Opaque; replaces the value that the client stores and echoes", schema: {type: string, maxLength: 1024}}
            Acfl-Last-Sequence: {description: "The client's last accepted sequence number, or 0", schema: {type: integer}}
            Acfl-Settings-Version: {description: Changes when client_config may have changed, schema: {type: integer}}
            Acfl-Next-Upload: {description: "Present if the client is deferred: the seconds until its next round", schema: {type: integer, minimum: 1}}
            Acfl-Deferral: {description: "Why: interval, group, capacity, quota, privacy or ineligible", schema: {type: string}}
            Retry-After: {description: "With capacity or quota: the client sends no request for these seconds", schema: {type: integer, minimum: 1}}
            Acfl-Invitation: {description: "Opaque; the client echoes it with its signature", schema: {type: string, maxLength: 128}}
            Acfl-Skip-Local: {description: The round trains no local baseline, schema: {type: string, enum: ["1"]}}
            Acfl-Metrics-Ticket: {description: Opaque; asks the client for a MetricsReport, schema: {type: string, maxLength: 128}}
            Acfl-Cost: {description: The relative cost of a request to this node, schema: {type: integer, minimum: 1}}
          content:
            application/octet-stream: {}
            application/gzip: {}
        "204":
          description: The client already has these bytes, or prefers to get them from Acfl-Model-Url
          headers: *checkInHeaders
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/evaluations:
    post:
      operationId: report_evaluation
      tags: [clients]
      summary: Report the held-out losses that a check-in asked for
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EvaluationReport"}}
      responses:
        "204": {description: The report is replicated. A repeated or late one is ignored}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/metrics:
    post:
      operationId: report_metrics
      tags: [clients]
      summary: Report the metrics or the failure of a round whose check-in asked for them
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/MetricsReport"}}
      responses:
        "204": {description: The report is replicated}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/tasks:
    get:
      operationId: list_client_tasks
      tags: [clients]
      summary: List the tasks that the client may train for
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
        - $ref: "#/components/parameters/Attributes"
      responses:
        "200":
          description: The tasks, in order of creation
          content:
            application/json: {schema: {$ref: "#/components/schemas/ClientTaskList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/updates/{sequence}:
    put:
      operationId: upload
      tags: [clients]
      summary: Upload an update
      description: |
        The body has each trainable tensor's change from the model that training started from, and `__signature__`, in F32, F16, BF16 or I8.
        A delta may also be packed, as `__limits__.NAME`, `__scale__.NAME` and `__packed__.NAME`; see docs/encodings.md.
        An I8 tensor NAME needs the F32 tensor `__scale__.NAME`. `__metadata__` may hold `served_loss` and `local_loss`;
        a loss that is NaN or beyond limits.max_absolute_value is ignored.
        The same sequence and body again returns the same receipt, even after the ticket has expired.
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
        - &sequence {name: sequence, in: path, required: true, description: Increases; gaps are allowed, schema: {$ref: "#/components/schemas/ID"}}
        - &ticket {name: Acfl-Ticket, in: header, required: true, schema: {type: string}}
        - &exampleCount {name: Acfl-Example-Count, in: header, required: true, schema: {type: integer, minimum: 1, maximum: 4294967295}}
        - {name: sha256, in: query, description: The digest of the body. It makes the upload resumable, schema: &digest {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: resume_upload
      tags: [clients]
      summary: Send the rest of an interrupted upload
      description: |
        The content is the body from Upload-Offset to its end, and is empty if that is the body's length. Any node continues the upload.
      security: [client: []]
      parameters:
        - $ref: "#/components/parameters/ClientID"
        - *sequence
        - *ticket
        - *exampleCount
        - {name: sha256, in: query, required: true, description: The digest of the whole body, schema: *digest}
        - {name: Upload-Offset, in: header, required: true, schema: {type: integer, minimum: 1}}
      requestBody: {content: {application/partial-upload: {}}}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "409":
          description: A conflict. After offset_mismatch, continue at Upload-Offset, or with a PUT if that is 0
          headers:
            Upload-Offset: {schema: {type: integer, minimum: 0}}
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clients/{client_id}/updates/latest:
    get:
      operationId: get_latest_receipt
      tags: [clients]
      summary: Get the receipt of the last accepted update
      security: [client: []]
      parameters: [$ref: "#/components/parameters/ClientID"]
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{id}/model:
    get:
      operationId: get_group_model
      tags: [clients]
      summary: Get the model that a group's clients are served
      security: [client: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/Frozen"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses: &modelResponses
        "200":
          description: The model
          headers:
            Acfl-Group: {$ref: "#/components/headers/Group"}
            Acfl-Version: {$ref: "#/components/headers/Version"}
            ETag: {$ref: "#/components/headers/ETag"}
            Acfl-Model-Url: {$ref: "#/components/headers/ModelURL"}
            Acfl-Public-Entry: {description: "The entry of the schema Head. The initial, working and candidate models have none", schema: {type: string}}
            Acfl-Entry-Version: {description: The version of that Head, schema: {type: integer}}
            Acfl-Contribution-Version: {description: The contribution_version of that Head, schema: {type: integer}}
          content:
            application/octet-stream: {}
            application/gzip: {}
        "304": {$ref: "#/components/responses/NotModified"}
        "308":
          description: The group was merged or retired
          headers:
            Location: {description: The same endpoint of the final successor, schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{id}/working-model:
    get:
      operationId: get_working_model
      tags: [operators]
      summary: Get the F32 plain sum of every applied update, released or not
      description: A task without `audit` has none, and gives `model_not_found`.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses: *modelResponses
  /v1/groups/{id}/public-model:
    get:
      operationId: get_public_model
      tags: [operators]
      summary: Get the served model, with the running statistics that may be published
      description: They are a mean of min_publication_clients clients, or else those of the initial model. The head has no contribution version while that mean is far from the later statistics. The encoding cannot be `packed`.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/Frozen"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses: *modelResponses
  /v1/groups/{id}/candidate-model:
    get:
      operationId: get_candidate_model
      tags: [operators]
      summary: Get the optimizer's latest model, which may not have passed a release check
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses: *modelResponses
  /v1/status:
    get:
      operationId: get_status
      tags: [operators]
      summary: Get this node's local state; needs no quorum
      security: [viewer: [], admin: []]
      parameters:
        - {name: probe_members, in: query, description: "Ask every member, for up to 9 s, whether it serves", schema: {type: boolean}}
      responses:
        "200":
          description: The status
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks:
    get:
      operationId: list_tasks
      tags: [operators]
      summary: List the cluster's tasks
      security: [viewer: [], backup: [], admin: []]
      responses:
        "200":
          description: The default task, then the others in order of creation
          content:
            application/json: {schema: {$ref: "#/components/schemas/TaskList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups:
    get:
      operationId: list_groups
      tags: [operators]
      summary: List the live groups
      security: [viewer: [], admin: []]
      responses:
        "200":
          description: The groups
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/search:
    get:
      operationId: search_groups
      tags: [operators]
      summary: Find live, merged and retired groups by ID or name
      security: [viewer: [], admin: []]
      parameters:
        - {name: text, in: query, description: "A part of the ID, short ID or name, in any case", schema: {type: string}}
      responses:
        "200":
          description: Exact matches first, and within each kind live groups first
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupMatchList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{id}/history:
    get:
      operationId: get_group_history
      tags: [operators]
      summary: Get the statistics over time and the last releases of a live, merged or retired group
      security: [viewer: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
      responses:
        "200":
          description: The history
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupHistory"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: list_events
      tags: [operators]
      summary: List events in their total order
      security: [viewer: [], admin: []]
      parameters:
        - {name: after, in: query, description: Only events with a higher sequence number, schema: {type: integer, minimum: 0, default: 0}}
        - {name: group, in: query, description: "Only events with this group, successor or child, or that undo its merge", schema: {type: integer, minimum: 1}}
        - {name: limit, in: query, description: The most events to return; a page never exceeds the default, schema: {type: integer, minimum: 1, default: 10000}}
      responses:
        "200":
          description: One page of events
          content:
            application/json: {schema: {$ref: "#/components/schemas/EventList"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/settings:
    get:
      operationId: get_settings
      tags: [operators]
      summary: Get the task's settings
      security: [viewer: [], admin: []]
      responses:
        "200":
          description: The settings
          content:
            application/json: {schema: {$ref: "#/components/schemas/Settings"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/operations:
    post:
      operationId: run_operation
      tags: [operators]
      summary: Change a group or the settings, as one ordered event
      description: Not idempotent. After a 503 or a lost reply, read /v1/events before you repeat it.
      security: [admin: []]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Operation"}}
      responses:
        "200": {$ref: "#/components/responses/Event"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/flush:
    post:
      operationId: flush_updates
      tags: [operators]
      summary: Wait until every acknowledged update is published
      security: [admin: []]
      requestBody:
        content:
          application/json: {schema: {$ref: "#/components/schemas/FlushRequest"}}
      responses:
        "200":
          description: The published version
          content:
            application/json: {schema: {$ref: "#/components/schemas/FlushReply"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members:
    post:
      operationId: add_member
      tags: [operators]
      summary: Add a node, which becomes a voter once it has caught up
      security: [admin: []]
      requestBody: {$ref: "#/components/requestBodies/Member"}
      responses: &emptyResponses
        "204": {description: The change is committed}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{id}:
    parameters: [$ref: "#/components/parameters/ID"]
    put:
      operationId: replace_member
      tags: [operators]
      summary: Move a member to a new address, with its old disk or an empty one
      security: [admin: []]
      requestBody: {$ref: "#/components/requestBodies/Member"}
      responses: *emptyResponses
    delete:
      operationId: remove_member
      tags: [operators]
      summary: Remove a member
      security: [admin: []]
      parameters:
        - name: lost
          in: query
          description: Give up the disk of a stopped node, without waiting for a stalled task or a repair
          schema: {type: boolean, default: false}
      responses: *emptyResponses
  /v1/tasks/{name}:
    delete:
      operationId: delete_task
      tags: [operators]
      summary: Delete a named task with its models, updates, clients and events
      security: [admin: []]
      parameters: [{name: name, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,62}$"}}]
      responses: *emptyResponses
  /v1/clients/{client_id}/block:
    parameters: [$ref: "#/components/parameters/ClientID"]
    put:
      operationId: block_client
      tags: [operators]
      summary: Refuse a client's check-ins and uploads, in every task
      security: [admin: []]
      responses: *emptyResponses
    delete:
      operationId: unblock_client
      tags: [operators]
      summary: Reverse a block
      security: [admin: []]
      responses: *emptyResponses
  /v1/clients/{client_id}:
    get:
      operationId: get_client_status
      tags: [operators]
      summary: Show a client's group, last receipt, block and next upload
      security: [admin: []]
      parameters: [$ref: "#/components/parameters/ClientID"]
      responses:
        "200":
          description: The client, which may have no record
          content:
            application/json: {schema: {$ref: "#/components/schemas/ClientStatus"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: erase_client
      tags: [operators]
      summary: Delete what the cluster holds about a client, except its block, what deduplication needs, and its part of models, sums and shared centroids
      security: [admin: []]
      parameters: [$ref: "#/components/parameters/ClientID"]
      responses: *emptyResponses
  /v1/backup:
    get:
      operationId: write_backup
      tags: [operators]
      summary: Stream a backup of every update acknowledged before the call
      security: [backup: [], admin: []]
      responses: &backupResponses
        "200":
          description: The backup. A failure in mid-stream aborts the connection.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: write_incremental_backup
      tags: [operators]
      summary: Stream a backup without the chunks whose SHA-256 digests are concatenated in the body
      security: [backup: [], admin: []]
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses: *backupResponses
  /v1/backup/verified:
    put:
      operationId: record_verified_backup
      tags: [operators]
      summary: Report a stored and verified backup, for the metric acfl_backup_age_seconds
      security: [backup: [], admin: []]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/VerifiedBackup"}
      responses: *emptyResponses
  /v1/groups/{id}/publication:
    put:
      operationId: record_publication
      tags: [operators]
      summary: Record a model of the group before it becomes public
      description: It is refused with `operation_rejected` unless it is the last recorded model, or its contribution version follows that one's version.
      security: [admin: []]
      parameters:
        - $ref: "#/components/parameters/ID"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Head"}
      responses: *emptyResponses
  /v1/restore:
    post:
      operationId: restore_backup
      tags: [operators]
      summary: Load a backup into a task that has no model, or over a live one
      security: [admin: []]
      parameters:
        - {name: replace, in: query, description: Replace the groups and settings of a task with the backup's model, schema: {type: boolean}}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "200": {$ref: "#/components/responses/Event"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: get_metrics
      tags: [operators]
      summary: Get this node's Prometheus metrics
      security: [viewer: [], admin: []]
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: check_health
      tags: [probes]
      summary: Check that the process answers; succeeds without a quorum
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
  /readyz:
    get:
      operationId: check_ready
      tags: [probes]
      summary: Check that the node has caught up, reaches a quorum and is not draining
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    client:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: Signed with EdDSA, ES256 or RS256. It needs `kid` and `exp`, and its `sub` is the client_id.
    viewer: {type: http, scheme: bearer, description: An operator token that reads state but no model}
    backup: {type: http, scheme: bearer, description: An operator token that only takes backups}
    admin: {type: http, scheme: bearer, description: An operator token for every operator endpoint}
  parameters:
    Attributes: {name: Acfl-Attributes, in: header, description: "For the setting eligibility, in form encoding", schema: {type: string, maxLength: 1024}}
    ClientID:
      name: client_id
      in: path
      required: true
      description: 1 to 128 bytes of UTF-8 without control characters, other than "." and "..", percent-encoded
      schema: {type: string, minLength: 1, maxLength: 128}
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    Encoding:
      name: Acfl-Encoding
      in: header
      description: The encoding of the reply's trainable tensors. A packed model is gzip-compressed and has no frozen tensors.
      schema: {type: string, enum: [f32, f16, bf16, i8, packed], default: f32}
    Frozen: {name: Acfl-Frozen, in: header, description: Omits the frozen tensors, schema: {type: string, enum: [omit]}}
    Range: {name: Range, in: header, schema: {type: string}}
    IfRange: {name: If-Range, in: header, description: The ETag of the interrupted reply, schema: {type: string}}
    IfNoneMatch: {name: If-None-Match, in: header, schema: {type: string}}
  headers:
    Group: {description: "The model's group; in a check-in, the client's", schema: {type: integer}}
    Version: {description: The catalog version; it compares across groups and never falls, schema: {type: integer}}
    ModelURL: {description: The path and query of the same bytes; absent if they include frozen tensors, schema: {type: string}}
    ETag: {description: "Identifies the bytes of the body. That of the reference and of the frozen tensors starts with the task_id, and a model's with its first 16 digits", schema: {type: string}}
  requestBodies:
    Binary:
      required: true
      content:
        application/octet-stream: {}
    Member:
      required: true
      content:
        application/json: {schema: {$ref: "#/components/schemas/Member"}}
  responses:
    Immutable:
      description: A body that never changes. A shared cache may store it, and must revalidate it with each client's token.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
      content: &modelContent
        application/octet-stream: {}
        application/gzip: {}
    Range:
      description: The requested bytes
      headers:
        Content-Range: {schema: {type: string}}
      content: *modelContent
    NotModified: {description: If-None-Match lists the current ETag}
    Text:
      description: Plain text
      content:
        text/plain: {}
    Task:
      description: The task
      content:
        application/json: {schema: {$ref: "#/components/schemas/Task"}}
    Receipt:
      description: The update is durable on a majority of nodes, and is applied exactly once
      headers:
        Acfl-Evaluate: {description: "The client should check in and report once more, without training", schema: {type: string, enum: ["1"]}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Receipt"}}
    Event:
      description: The event that the request caused
      content:
        application/json: {schema: {$ref: "#/components/schemas/Event"}}
    Problem:
      description: An RFC 9457 problem document
      headers:
        Retry-After: {description: Seconds to wait; present on 429 and 503, schema: {type: integer, minimum: 1}}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
  schemas:
    ID: {type: integer, minimum: 1, maximum: 9007199254740991}
    Problem:
      type: object
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: For people; it may change}
        request_id: {type: string, description: "The request_id of the node's log"}
        traceparent: {type: string, description: "That header of the request, if it was valid"}
        next_upload_s: {type: integer, description: "With window_exhausted, or rate_limited for the check-in quota: the seconds until the client's next round"}
        code:
          type: string
          enum:
            - invalid_request
            - malformed_body
            - truncated_body
            - unauthenticated
            - forbidden
            - client_blocked
            - invalid_ticket
            - not_found
            - task_not_found
            - group_not_found
            - model_not_found
            - receipt_not_found
            - method_not_allowed
            - body_timeout
            - task_mismatch
            - task_conflict
            - offset_mismatch
            - sequence_conflict
            - sequence_superseded
            - operation_rejected
            - window_exhausted
            - ticket_expired
            - task_ended
            - precondition_failed
            - body_too_large
            - missing_tensor
            - unknown_tensor
            - shape_mismatch
            - unsupported_dtype
            - nan_value
            - infinite_value
            - value_too_large
            - invalid_example_count
            - invalid_metadata
            - invalid_settings
            - rate_limited
            - internal
            - overloaded
            - unavailable
            - outcome_unknown
    TaskOptions:
      type: object
      properties:
        frozen: {type: array, items: {type: string}, description: Tensors that are served verbatim and left out of updates}
        external: {type: object, additionalProperties: {$ref: "#/components/schemas/ExternalTensor"}, description: Frozen tensors that are not in the body}
        statistics: {type: object, additionalProperties: {type: string, enum: [mean, variance, none]}, description: Overrides which tensors are running statistics}
        aliases: {type: object, additionalProperties: {type: string}, description: Maps a tied weight to the tensor that stores it}
        signature_size: {type: integer}
        client_config: {description: "Any JSON value. In an object, learning_rate is a positive number and epoch_count a positive integer"}
        privacy: {$ref: "#/components/schemas/PrivacyOptions"}
    PrivacyOptions:
      type: object
      description: Present only in a differentially private task
      properties:
        epsilon: {type: number, description: "The bound for one client's updates in any 30 days; default 3.3"}
        window_s: {type: integer, description: "The interval between releases; default 21600"}
        clip_norm: {type: number, description: "The norm to which a larger delta is scaled down; required"}
    PrivacyStatus:
      type: object
      description: Present only in a differentially private task
      properties:
        epsilon: {type: number}
        window_s: {type: integer}
        clip_norm: {type: number}
        delta: {type: number}
        window: {type: integer, description: "The number of the open window, from 1"}
        window_remaining_s: {type: number}
        spent_epsilon: {type: number, description: The bound for a client that took part in every window so far}
    Task:
      type: object
      properties:
        task_id: {type: string}
        tensors: {type: array, items: {$ref: "#/components/schemas/TensorSchema"}}
        parameter_count: {type: integer, description: Elements of the trainable tensors}
        signature_size: {type: integer}
        limits: {$ref: "#/components/schemas/Limits"}
        client_config: {description: Any JSON value; see TaskOptions}
        settings_version: {type: integer}
        privacy: {$ref: "#/components/schemas/PrivacyOptions"}
        metrics: {type: array, items: {type: string}, description: The names that a MetricsReport may have}
        format: {type: string, description: The safetensors metadata "format" of the initial model}
        graph: {$ref: "#/components/schemas/File"}
        needs_local_statistics: {type: boolean, description: "Set if the task freezes the running statistics of a layer that trains. A device without data must then deploy no group's model"}
    File:
      type: object
      properties:
        sha256: {type: string}
        bytes: {type: integer}
    ExternalTensor:
      type: object
      properties:
        dtype: {type: string}
        shape: {type: array, items: {type: integer}}
        sha256: {type: string, description: "Of the little-endian, row-major data, in lowercase hexadecimal digits"}
    TensorSchema:
      type: object
      properties:
        name: {type: string}
        dtype: {type: string, description: A safetensors dtype}
        shape: {type: array, items: {type: integer}}
        trainable: {type: boolean}
        statistic: {type: string, enum: [mean, variance, unknown], description: "Set for a running statistic, which is uploaded as a delta, averaged, and always served as F32. An unknown one can also be a weight"}
        aliases: {type: array, items: {type: string}}
        sha256: {type: string, description: Set for an external tensor}
    Limits:
      type: object
      properties:
        max_update_bytes: {type: integer}
        max_absolute_value: {type: number}
        ticket_lifetime_s: {type: number}
    Receipt:
      type: object
      properties:
        sequence: {type: integer}
        group: {type: integer}
        epoch: {type: integer, description: "The epoch that applies the update, unless that holds it for a later one"}
        index: {type: integer, description: "The position among all accepted updates, from 1; 0 in a private task"}
        balance: {type: number, description: "The weight in (0, 1] that offsets frequent reporting"}
        duplicate: {type: boolean}
    ClientStatus:
      type: object
      properties:
        blocked: {type: boolean}
        group: {$ref: "#/components/schemas/GroupLabel"}
        receipt: {$ref: "#/components/schemas/Receipt"}
        receipt_age_s: {type: integer, description: In task time}
        next_upload_s: {type: integer, description: "The earliest invitation; rate limits can delay it"}
        deferral: {type: string, description: "The reason of next_upload_s. With ineligible, traffic_share excludes the client, and that is only the time until it asks again"}
        ended: {type: boolean, description: The task refuses all clients; absent if false}
        depends_on_attributes: {type: boolean, description: "The task has eligibility rules, and the cluster does not store attributes; absent if false"}
    EvaluationReport:
      type: object
      required: [ticket, served_loss]
      properties:
        ticket: {type: string, description: The value of Acfl-Evaluation-Ticket}
        served_loss: {type: number}
        losses: {type: array, items: {type: [number, "null"]}, description: "One for each of Acfl-Evaluation-Urls, on the examples of served_loss; null if it is not finite"}
    Release:
      type: object
      properties:
        state: {type: string, enum: [unchecked, current, evaluating, held, paused]}
        reason: {type: string, description: One sentence; its wording can change}
        approvable: {type: boolean, description: "The group is paused, and a model has passed its trial"}
        held_count: {type: integer, description: Worse candidates since the last one that passed}
        reset_count: {type: integer, description: Those of them that had diverged}
        reset_version: {type: integer, description: "The version of the last reset, which dropped the unchecked steps, or 0"}
        dropped_update_count: {type: integer, description: "Updates that resets have dropped, since the group's last rollback"}
        report_count: {type: integer, description: Clients that have reported in the open trial}
        evaluator_share: {type: number, description: "The share of recent updates whose clients offered to evaluate. While requests stay unanswered, only offers that a loss or a report has confirmed count"}
        last_trial: {oneOf: [{$ref: "#/components/schemas/Trial"}, {type: "null"}], description: "Null also after a trial of fewer than min_release_clients clients"}
    Trial:
      type: object
      properties:
        version: {type: integer, description: The version at which the trial ended}
        verdict: {type: string, enum: [passed, worse, inconclusive]}
        fraction: {type: number, description: "The winning share of the way from the served model to the candidate, or 0"}
        diverged: {type: boolean, description: The candidate was reset}
        client_count: {type: integer}
        loss_change: {type: number, description: "The mean change of the held-out loss at fraction, or at the candidate if that is 0"}
        standard_error: {type: number}
    GroupList:
      type: object
      properties:
        version: {type: integer}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
        spare_seed_count: {type: integer}
        withdrawals: {type: array, items: {$ref: "#/components/schemas/Withdrawal"}}
        replaced_version: {type: integer, description: A restore over the live task has withdrawn every entry of an earlier version}
        published_versions: {type: object, additionalProperties: {type: integer}, description: "By group ID, the version of the last model that any publisher has recorded"}
    Withdrawal:
      type: object
      description: A rollback has withdrawn the entries of a Head that sort bytewise above `after`, up to and including `last`
      properties:
        after: {type: string}
        last: {type: string}
    Head:
      type: object
      description: A served model other than the initial one. A group's model has these values in Acfl-Public-Entry, Acfl-Entry-Version and Acfl-Contribution-Version
      properties:
        entry: {type: string}
        version: {type: integer}
        contribution_version: {type: integer, description: "Unless 0, the model holds updates of min_publication_clients distinct clients from this version on"}
    Group:
      type: object
      properties:
        id: {type: integer}
        short_id: {type: string, description: As in GroupLabel}
        name: {type: string}
        applied_update_count: {type: integer, description: Includes the updates of predecessors}
        held_update_count: {type: integer, description: The accepted updates that the published epochs have left to a later one; absent if 0}
        first_held_epoch: {type: integer, description: The epoch in the receipt of the oldest of those}
        created_version: {type: integer}
        released_version: {type: integer, description: The version at which the served model last changed}
        head: {$ref: "#/components/schemas/Head"}
        pinned: {type: boolean}
        support: {type: number, description: The decaying sum of balance weights}
        mean_staleness_s: {type: number}
        idle_s: {type: number}
        served_loss: {type: [number, "null"]}
        local_loss: {type: [number, "null"]}
        worse_than_local_share: {type: [number, "null"]}
        step_size: {type: number, description: "The optimizer's multiple of the mean delta; 0 before the first release"}
        clipped_share: {type: number, description: Recent updates that were scaled down as oversized}
        excluded_share: {type: number, description: Recent updates that were all zeros or trained from a discarded model}
        unreleased_update_count: {type: integer, description: Applied updates that are still buffered for the candidate}
        active_client_count: {type: integer, description: "An estimate: fleet_share of the task's clients that have not departed"}
        fleet_share: {type: number}
        upload_interval_s: {type: number, description: The time for which a client of a converged group is deferred after its update}
        metrics: {type: object, additionalProperties: {$ref: "#/components/schemas/MetricSummary"}, description: Those that min_release_clients clients have reported}
        failure_shares: {type: object, additionalProperties: {type: number}, description: "The share of the reported rounds that failed, by reason"}
        release: {$ref: "#/components/schemas/Release"}
        locales: {type: array, items: {$ref: "#/components/schemas/LocaleShare"}, description: "The hints of at least 20 distinct clients, largest first"}
        unhinted_share: {type: number, description: "The share, rounded to 5%, of the active clients that send no hint. Absent without locales"}
        transition: {$ref: "#/components/schemas/Transition"}
        map_position: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
        checkpoints: {type: array, items: {$ref: "#/components/schemas/Checkpoint"}}
    Checkpoint:
      type: object
      properties:
        version: {type: integer}
        merged_group: {type: integer, description: Present if the checkpoint precedes the merge of that group}
        merged_label: {$ref: "#/components/schemas/GroupLabel"}
    GroupLabel:
      type: object
      properties:
        id: {type: integer}
        short_id: {type: string, description: "Present if the group was created after a restore; r2.5 is the fifth group after the second restore"}
        name: {type: string}
    LocaleShare:
      type: object
      properties:
        locale: {type: string}
        share: {type: number, description: "Of the group's active clients that send a hint, rounded to 5%"}
    GroupMatchList:
      type: object
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/GroupMatch"}, maxItems: 1000}
    GroupMatch:
      type: object
      properties:
        id: {type: integer}
        short_id: {type: string, description: As in GroupLabel}
        name: {type: string}
        live: {type: boolean, description: False for a merged or retired group}
        exact: {type: boolean, description: The text is the whole ID or name}
    GroupHistory:
      type: object
      properties:
        group: {$ref: "#/components/schemas/GroupLabel"}
        successor: {$ref: "#/components/schemas/GroupLabel", description: The live group that took over a merged or retired group}
        restored_as: {$ref: "#/components/schemas/GroupLabel", description: The group that received its clients when a rollback or a split undid the merge}
        samples: {type: array, items: {$ref: "#/components/schemas/GroupSample"}, maxItems: 384, description: "Oldest first, releases included"}
        releases: {type: array, items: {$ref: "#/components/schemas/GroupSample"}, maxItems: 64, description: Oldest first}
    GroupSample:
      type: object
      properties:
        version: {type: integer}
        time: {type: string, format: date-time}
        task_time_s: {type: number}
        applied_update_count: {type: integer}
        release_count: {type: integer, description: The versions so far that changed the served model}
        support: {type: number}
        served_loss: {type: [number, "null"]}
        local_loss: {type: [number, "null"]}
        worse_than_local_share: {type: [number, "null"]}
        metrics: {type: object, additionalProperties: {type: number}, description: The mean of each metric}
        failure_shares: {type: object, additionalProperties: {type: number}, description: As in Group}
    MetricSummary:
      type: object
      properties:
        mean: {type: number, description: "Each client has the same weight, however often it reports"}
        standard_error: {type: number}
        client_count: {type: integer, description: The clients that mean represents}
    MetricDefinition:
      type: [object, string]
      description: A string is the name of a metric with the default range
      properties:
        name: {type: string}
        min: {type: number, default: 0}
        max: {type: number, default: 1}
    MetricsReport:
      type: object
      required: [ticket]
      properties:
        ticket: {type: string, description: The value of Acfl-Metrics-Ticket}
        metrics: {type: object, additionalProperties: {type: object, properties: {sum: {type: number}, count: {type: integer, minimum: 0}}}}
        failure: {type: string, enum: [signature, download, evaluation, training, storage, upload]}
    ClientTaskList:
      type: object
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/ClientTask"}}
    ClientTask:
      type: object
      properties:
        name: {type: string}
        task_id: {type: string}
        model_id: {type: string, description: "Equal for tasks with the same initial model and options, such as the arms of an A/B test"}
    Pacing:
      type: object
      properties:
        min_upload_interval_s: {type: number, minimum: 0, description: At most a quarter of grouping.retire_after_s}
        max_group_updates_per_hour: {type: number, minimum: 0, description: Divided equally among the reachable voters; 0 means no fixed limit}
    EventList:
      type: object
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        has_more: {type: boolean}
    Event:
      type: object
      properties:
        sequence: {type: integer}
        type: {type: string, enum: [merge, split, retire, pin, unpin, rollback, settings, discard, restore, inherit, rename, pause, resume, approve, reset]}
        time: {type: string, format: date-time, description: The leader's wall clock; absent in an event of release 0.1.x}
        version: {type: integer}
        task_time_s: {type: number}
        source: {type: string, enum: [reviewer, operator]}
        group: {type: integer}
        successor: {type: integer}
        child: {type: integer}
        evidence: {type: object}
        name: {type: string, description: The group's name after a rename}
        description: {type: string, description: One sentence that says what happened and why; its wording can change}
        labels: {type: array, items: {$ref: "#/components/schemas/GroupLabel"}, description: "Of group, successor and child, just before the event"}
        parts: {type: array, items: {$ref: "#/components/schemas/Event"}, description: The changes of the groups in a restore over a live task}
    Operation:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [merge, split, retire, pin, unpin, rollback, settings, discard, rename, pause, resume, approve], description: "Without group, the last three apply to all groups"}
        force: {type: boolean, description: "An approval serves the latest candidate, whatever its trial shows"}
        name: {type: string, maxLength: 64, description: The new name in a rename; an empty or absent one removes the name}
        group: {type: integer}
        successor: {type: integer, description: Required for a merge; a retirement defaults to the nearest group}
        version: {type: integer, description: "The checkpoint of a rollback, or the epoch of a discard"}
        settings: {$ref: "#/components/schemas/Settings", description: Absent fields keep their values}
    Settings:
      type: object
      properties:
        client_config: {description: "As in TaskOptions. A change keeps the JSON type of every key that it retains, except from or to null"}
        reviewer_paused: {type: boolean}
        grouping: {type: object, description: "The keys of the configuration file's [grouping] section"}
        quota: {$ref: "#/components/schemas/Quota"}
        pacing: {$ref: "#/components/schemas/Pacing"}
        eligibility: {type: array, items: {type: string}, description: "Comparisons that a client's attributes must all meet, such as app_version >= 5.2"}
        traffic_share: {type: number, minimum: 0, maximum: 1, default: 1, description: "The share of the clients that train, by a hash of the ID"}
        traffic_offset: {type: number, minimum: 0, maximum: 1, description: The start of that range of the hash}
        metrics: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/MetricDefinition"}}
        ended: {type: boolean, description: Check-ins and new updates are refused with task_ended}
        audit: {type: boolean, description: "The task has working models. It can only change to false, which deletes them"}
    Transition:
      type: object
      description: Present while the reviewer may not merge or retire an inherited group
      properties:
        former_client_count: {type: integer, description: The group's active clients in the predecessor}
        migrated_client_count: {type: integer, description: Its former clients with an update in this task}
        required_client_count: {type: integer, description: The migrated_client_count that ends the transition}
    Quota:
      type: object
      properties:
        max_check_ins_per_second: {type: number, minimum: 0, description: Divided equally among the reachable voters; 0 means no limit}
        max_updates_per_second: {type: number, minimum: 0, description: For all nodes together; 0 means no limit}
    TaskList:
      type: object
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/TaskSummary"}}
        max_task_count: {type: integer}
        deleted_series:
          type: object
          description: By name, the backup series of the last tasks that this cluster has deleted
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/BackupSeries"}}
    BackupSeries:
      type: object
      properties:
        task_id: {type: string}
        origin_id: {type: string}
    TaskSummary:
      type: object
      properties:
        name: {type: string}
        task_id: {type: string, description: Empty until the task has a model}
        origin_id: {type: string, description: "Random, and kept by a restore; absent if release 0.4.0 or an earlier one created the task"}
        continued_series: {type: array, items: {$ref: "#/components/schemas/BackupSeries"}, description: The other tasks whose backups have replaced this one}
        version: {type: integer}
        accepted_update_count: {type: integer}
        client_count: {type: integer}
        group_count: {type: integer}
        stalled_epoch: {type: integer, description: As in Status}
        predecessor: {type: string, description: As in Status}
        transition_group_count: {type: integer, description: As in Status}
        ended: {type: boolean, description: As in Status}
    VerifiedBackup:
      type: object
      properties:
        age_seconds: {type: number, minimum: 0, description: The time since the backup was requested}
    FlushRequest:
      type: object
      properties:
        advance_s: {type: number, minimum: 0, description: "Added to the task time, to replay a trace in compressed time"}
    FlushReply:
      type: object
      properties:
        version: {type: integer}
    Status:
      type: object
      properties:
        node_id: {type: integer}
        leader_id: {type: integer, description: 0 if there is none}
        cluster_id: {type: string}
        state: {type: string, enum: [starting, recovering, repairing, serving, unavailable, draining, removed, failed]}
        unavailable_reason: {type: string, description: Why the node refuses clients; absent while it is repairing or serving}
        stalled_epoch: {type: integer, description: The epoch whose seal or publication is long overdue; absent otherwise}
        progress: {type: string, description: "The flushes, operations and repairs of all tasks, for display; absent if there are none"}
        privacy: {$ref: "#/components/schemas/PrivacyStatus"}
        predecessor: {type: string, description: "The task whose groups this one inherited, if any"}
        transition_group_count: {type: integer, description: The groups that have a transition; absent if none has}
        ended: {type: boolean, description: The setting of that name; absent if false}
        reviewer_paused: {type: boolean}
        task_id: {type: string}
        version: {type: integer}
        accepted_update_count: {type: integer}
        applied_update_count: {type: integer}
        discarded_update_count: {type: integer}
        client_count: {type: integer}
        group_count: {type: integer}
        disk_group_limit: {type: integer, description: The number of groups that the disks can carry; absent if that is at least max_groups}
        event_count: {type: integer}
        applied_index: {type: integer}
        state_hash: {type: string}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        alarms: {type: array, items: {type: string}}
    Member:
      type: object
      required: [peer_address]
      properties:
        node_id: {type: integer}
        peer_address: {type: string, description: "HOST:PORT"}
        voter: {type: boolean, readOnly: true}
        reachable: {type: boolean, readOnly: true}
        unavailable_reason: {type: string, readOnly: true, description: "With probe_members, why the member does not vote and serve"}
        zone: {type: string, readOnly: true, description: "With probe_members, the zone of a member that serves"}
